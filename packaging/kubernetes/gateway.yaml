# It needs a credential and MOJAVE_GATEWAY_TOKEN. With the indexer's MOJAVE_DATABASE it serves history too.
#
#   kubectl create secret generic mojave-gateway-key --from-file=credential.key=gateway.credential.key
#   kubectl create secret generic mojave-gateway-environment --from-env-file=gateway.env
apiVersion: apps/v1
kind: Deployment
metadata: { name: mojave-gateway }
spec:
  replicas: 2
  selector: { matchLabels: { app.kubernetes.io/name: mojave-gateway } }
  template:
    metadata: { labels: { app.kubernetes.io/name: mojave-gateway } }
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
        - name: gateway
          image: mojave:0.2.0
          args: [gateway, --network=/etc/mojave, "--listen=0.0.0.0:8640"]
          envFrom: [{ secretRef: { name: mojave-gateway-environment } }]
          ports: [{ name: http, containerPort: 8640 }]
          readinessProbe: { httpGet: { path: /ready, port: 8640 }, periodSeconds: 5, timeoutSeconds: 5 }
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
              - secret: { name: mojave-gateway-key }
---
apiVersion: v1
kind: Service
metadata: { name: mojave-gateway }
spec:
  selector: { app.kubernetes.io/name: mojave-gateway }
  ports: [{ name: http, port: 8640 }]
