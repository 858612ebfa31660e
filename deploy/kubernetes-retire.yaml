# Imports the volume of the third pod, once that has stopped, into the first. docs/installing.md has the steps.

apiVersion: batch/v1
kind: Job
metadata:
  name: tidewire-retire
spec:
  # It fails for as long as the pod still has the folder, and is safe to run again.
  backoffLimit: 6
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: import
          image: tidewire:0.3.0
          args:
            - import
            - /var/lib/tidewire
            - --api=tidewire-0.tidewire-nodes:7401
            - --admin-token-file=/run/secrets/tidewire/admin-token
          resources:
            requests: {cpu: 250m, memory: 256Mi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: pool, mountPath: /var/lib/tidewire, readOnly: true}
            - {name: token, mountPath: /run/secrets/tidewire, readOnly: true}
      volumes:
        - name: pool
          persistentVolumeClaim: {claimName: pool-tidewire-2, readOnly: true}
        - name: token
          secret: {secretName: tidewire}
