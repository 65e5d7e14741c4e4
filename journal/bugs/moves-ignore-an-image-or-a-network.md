# Moves ignored an image's properties on OpenStack, and a stopped domain's networks on libvirt

- **Found by** a model that read the platforms' documents.
- **Symptoms.** A server with huge pages or a TPM from its image was planned like any other. A stopped domain moved to a host on which it could not start.
- **Cause.** Only the flavor was read, and libvirt checks a network only at the start.
- **Fix.** The driver lists Glance's images once, and pins by the rule for extra specs. The libvirt example compares the networks, and the bridges that libvirt lists. The metadata of a boot volume or a deleted image is still unknown.
- **Tests.** `OpenStackDriverTest.serverWhoseImageBindsItToItsHostIsPinned`, `LibvirtExampleTest.stoppedDomainMovesOnlyToAHostWithItsNetworks`.
- **Cost.** Two listings of Glance for each command. The first version failed without Glance, and a model showed that this left a host disabled. The second went on without any pins, which another model objected to. An outage now confines each server with an image to its host (`serversWithAnImageAreConfinedWithoutAPinWhileGlanceFails`).
