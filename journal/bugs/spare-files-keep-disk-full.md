# Spare files kept a small disk full

**Found by** the tester of consensus and durability, by reading.

**Symptom.** A validator on a small disk stayed at disk pressure 2 and refused requests, while unused files held the space.

**Cause.** The log and the archive each kept up to 48 segments of 8 MiB for reuse, whatever the free space.

**Fix.** With less than both a third of the file system and 16 GiB free, the release of a segment deletes it and all spare files of its directory.
They stay until such a release.

**Cost.** On such a disk, each new segment needs a new allocation.

**Test.** `release_on_a_filling_disk_leaves_no_spare_file`.
