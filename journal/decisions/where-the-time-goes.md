# Where the time goes at full size

**Status:** current. It continues [full-size](full-size.md) and [a-thousand-on-one-machine](a-thousand-on-one-machine.md).

## The questions, written before any machine was started

32 cores hold a thousand nodes, whose paths are 5 to 7 hops long, and have neither tunnels nor a hypervisor that stops a whole core. So they leave these open:

1. **On 16 machines:** does the new report work there? At which rate do 80 nodes a machine, with 32 links, come through kills and a machine's loss of power? Do a mark and seats for the repair help there as they do on one machine? And what bounds a heal of 40 nodes a machine?
2. **On 256, the most that can be rented:** where does a payment's time go among 20,000 nodes, beside the limit? Who is last, and why?

A machine counts as starved if over **25%** of its time is stolen, as a mean under load.
