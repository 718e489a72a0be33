# The validators of one host of the hosts file, here of 2 shards. Each further validator needs the next port, for TCP and UDP.
# It follows first-start/initialize.yaml, and needs a Secret with MOJAVE_ARCHIVE and with AWS_* keys that may only read and list:
#
#   kubectl create secret generic mojave-host-environment --from-env-file=host.env
#
# Update mojave-validator-keys after `mojave member`, and mojave-genesis after a restore, since a new volume starts from them.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: mojave-host }
spec:
  serviceName: mojave-host
  replicas: 1
  selector: { matchLabels: { app.kubernetes.io/name: mojave-host } }
  template:
    metadata: { labels: { app.kubernetes.io/name: mojave-host } }
    spec:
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
        - name: host
          image: mojave:0.2.0
          args: [host, --directory=/var/lib/mojave, --log-json, "--metrics-listen=0.0.0.0:9400"]
          envFrom: [{ secretRef: { name: mojave-host-environment } }]
          ports:
            - { name: metrics-0, containerPort: 9400 }
            - { name: metrics-1, containerPort: 9401 }
          # There is no liveness probe: `mojave host` restarts its validators, and one that replays a long log does not answer.
          readinessProbe: { httpGet: { path: /ready, port: 9400 }, periodSeconds: 5, timeoutSeconds: 5 }
          volumeMounts:
            - { name: data, mountPath: /var/lib/mojave }
          resources: { requests: { cpu: 4, memory: 16Gi }, limits: { memory: 16Gi } }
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
---
# The host's address in genesis.json must resolve to this Service.
apiVersion: v1
kind: Service
metadata: { name: mojave-host }
spec:
  type: LoadBalancer
  # A validator becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  # A client's datagrams must have the source address of its TCP connection.
  externalTrafficPolicy: Local
  selector: { app.kubernetes.io/name: mojave-host }
  ports:
    - { name: tcp-0, port: 7400, protocol: TCP }
    - { name: udp-0, port: 7400, protocol: UDP }
    - { name: tcp-1, port: 7401, protocol: TCP }
    - { name: udp-1, port: 7401, protocol: UDP }
