# One organization of the network runs it.
#
#   kubectl create secret generic mojave-planner-key --from-file=planner.key
apiVersion: apps/v1
kind: Deployment
metadata: { name: mojave-planner }
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector: { matchLabels: { app.kubernetes.io/name: mojave-planner } }
  template:
    metadata: { labels: { app.kubernetes.io/name: mojave-planner } }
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
        - name: planner
          image: mojave:0.2.0
          args: [planner, --genesis=/etc/mojave/genesis.json, --key=/etc/mojave/planner.key, "--metrics-listen=0.0.0.0:9398"]
          ports: [{ name: metrics, containerPort: 9398 }]
          readinessProbe: { httpGet: { path: /ready, port: 9398 }, periodSeconds: 5, timeoutSeconds: 5 }
          volumeMounts:
            - { name: config, mountPath: /etc/mojave, readOnly: true }
          resources: { requests: { cpu: 100m, memory: 512Mi }, limits: { memory: 512Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: { name: mojave-genesis }
              - secret: { name: mojave-planner-key }
