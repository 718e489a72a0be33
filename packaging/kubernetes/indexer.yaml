# It needs a credential, MOJAVE_GATEWAY_TOKEN, and a postgresql:// URL in MOJAVE_DATABASE.
#
#   kubectl create secret generic mojave-indexer-key --from-file=credential.key=indexer.credential.key
#   kubectl create secret generic mojave-indexer-environment --from-env-file=indexer.env
apiVersion: apps/v1
kind: Deployment
metadata: { name: mojave-indexer }
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector: { matchLabels: { app.kubernetes.io/name: mojave-indexer } }
  template:
    metadata: { labels: { app.kubernetes.io/name: mojave-indexer } }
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
      containers:
        - name: indexer
          image: mojave:0.2.0
          args: [indexer, --network=/etc/mojave, "--listen=0.0.0.0:8641"]
          envFrom: [{ secretRef: { name: mojave-indexer-environment } }]
          ports: [{ name: http, containerPort: 8641 }]
          readinessProbe: { httpGet: { path: /ready, port: 8641 }, periodSeconds: 5, timeoutSeconds: 5 }
          volumeMounts:
            - { name: config, mountPath: /etc/mojave, readOnly: true }
          resources: { requests: { cpu: 2, memory: 4Gi }, limits: { memory: 4Gi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: { name: mojave-genesis }
              - secret: { name: mojave-indexer-key }
