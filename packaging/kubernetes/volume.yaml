# The disk of one host. After its loss, apply this file again, but not first-start/: the validators recover from their peers.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: mojave-host }
spec:
  # Two processes must never sign with one key. Choose a storage class on local SSDs, since each vote waits for an fsync.
  accessModes: [ReadWriteOncePod]
  resources: { requests: { storage: 200Gi } }
