# It needs a credential from `mojave credential issue --archiver`, MOJAVE_ARCHIVE, and AWS_* keys that may write.
#
#   kubectl create secret generic mojave-archiver-key --from-file=credential.key=archiver.credential.key
#   kubectl create secret generic mojave-archiver-environment --from-env-file=archiver.env
apiVersion: apps/v1
kind: Deployment
metadata: { name: mojave-archiver }
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector: { matchLabels: { app.kubernetes.io/name: mojave-archiver } }
  template:
    metadata: { labels: { app.kubernetes.io/name: mojave-archiver } }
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
        - name: archiver
          image: mojave:0.2.0
          args: [archiver, --network=/etc/mojave, "--metrics-listen=0.0.0.0:9399"]
          envFrom: [{ secretRef: { name: mojave-archiver-environment } }]
          ports: [{ name: metrics, containerPort: 9399 }]
          readinessProbe: { httpGet: { path: /ready, port: 9399 }, periodSeconds: 5, timeoutSeconds: 5 }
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
              - secret: { name: mojave-archiver-key }
