# Run it once, before the network's first start, and then delete it. It tells each validator that it has not voted before, so it
# must never run on a volume that replaces a lost one. Keep it away from tools that apply a whole directory.
#
#   kubectl create configmap mojave-genesis --from-file=genesis.json
#   kubectl create secret generic mojave-validator-keys --from-file=0-1.key=validators/0-1/validator.key ...
#   kubectl apply -f ../volume.yaml -f initialize.yaml
#   kubectl wait --for=condition=complete job/mojave-initialize && kubectl delete job mojave-initialize
apiVersion: batch/v1
kind: Job
metadata: { name: mojave-initialize }
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      # Otherwise each Service of the namespace adds MOJAVE_* variables.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: copy-files
          image: mojave:0.2.0
          command: [mojave-copy-host-files, /etc/mojave, /var/lib/mojave]
          volumeMounts:
            - { name: config, mountPath: /etc/mojave, readOnly: true }
            - { name: data, mountPath: /var/lib/mojave }
          resources: { requests: { cpu: 100m, memory: 64Mi }, limits: { memory: 64Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      containers:
        - name: initialize
          image: mojave:0.2.0
          args: [host, --directory=/var/lib/mojave, --initialize]
          volumeMounts:
            - { name: data, mountPath: /var/lib/mojave }
          resources: { requests: { cpu: 1, memory: 2Gi }, limits: { memory: 2Gi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: { name: mojave-genesis }
              - secret: { name: mojave-validator-keys }
        - name: data
          persistentVolumeClaim: { claimName: mojave-host }
