# Testing
