# H515: a pod with only IPv6 failed its probes

- **State.** Fixed.
- **Found by.** Testing of deployments.
- **How it showed.** The kubelet's probe of the pod's address was refused.
- **Cause.** The manifests had the API on `0.0.0.0`.
- **Fix.** They have `[::]`, which takes both families, and falls back to `0.0.0.0` on a kernel without IPv6. A command that inherits that setting dials `127.0.0.1`, since a container may lack `::1`.
- **Test.** The case `pod_with_an_ipv6_address_fails_its_probes`. No test has a kernel without IPv6.
- **Cost.** None.
