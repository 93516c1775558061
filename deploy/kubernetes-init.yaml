# Creates the cluster of kubernetes.yaml, once. It is a file of its own, so that applying
# that one again never creates a second cluster.
apiVersion: batch/v1
kind: Job
metadata:
  name: lineal-init
spec:
  # The command retries by itself, and a refusal is final.
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true }
      containers:
        - name: init
          image: lineal:0.4.0
          # The service lineal has no endpoint until the nodes are ready.
          args: [init, "--url=http://lineal-1.lineal-peers:7400", --retry-timeout=15m]
          env:
            - name: LINEAL_TOKEN
              valueFrom:
                secretKeyRef: { name: lineal-init, key: token }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
