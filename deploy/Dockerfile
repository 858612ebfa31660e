# The static program, and the certificate authorities that its commands need for https://.
# From the repository's root:
#
#   deploy/build-static
#   docker build --file deploy/Dockerfile --tag tidewire:0.3.0 target/dist

# There is no shell to make a folder with, and a new volume takes its owner from the image.
FROM scratch AS folder
WORKDIR /empty

FROM scratch
LABEL org.opencontainers.image.title="Tidewire" \
      org.opencontainers.image.description="The transaction relay for Kestrel Pay" \
      org.opencontainers.image.licenses="MIT"
COPY tidewire /usr/local/bin/tidewire
COPY ca-certificates.crt /etc/ssl/certs/
COPY --from=folder --chown=65532:65532 /empty /var/lib/tidewire
USER 65532:65532
# The API is on the container's loopback. To publish it, set TIDEWIRE_API to [::]:7401, and give it a token.
ENV PATH=/usr/local/bin \
    TIDEWIRE_DATA_DIR=/var/lib/tidewire
VOLUME /var/lib/tidewire
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/tidewire"]
CMD ["node"]
