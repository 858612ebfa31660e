# Three nodes that dial out to a network, and serve the wallets and ledgers in a cluster. For Kubernetes 1.30 or later.
# docs/installing.md says what to change, and how to make the secret.

apiVersion: v1
kind: ConfigMap
metadata:
  name: tidewire
data:
  # Without a seed, each pod would be a network of its own, and ready.
  TIDEWIRE_SEED: seed-1.example.org:7400,seed-2.example.org:7400
  TIDEWIRE_MAX_POOL_SIZE: 32GiB
  TIDEWIRE_LOG_FORMAT: json
  # Lets peers recognise the node after a reboot. No clone of the volume may have the same file.
  # TIDEWIRE_KEY_FILE: /var/lib/tidewire/key
  # Both IPv6 and IPv4, since probes and clients use whichever the pod has.
  TIDEWIRE_API: "[::]:7401"
  TIDEWIRE_API_TOKEN_FILE: /run/secrets/tidewire/token
  TIDEWIRE_ADMIN_TOKEN_FILE: /run/secrets/tidewire/admin-token
---
# For wallets: any node that is ready.
apiVersion: v1
kind: Service
metadata:
  name: tidewire
spec:
  selector: {app.kubernetes.io/name: tidewire}
  ports: [{name: api, port: 7401, targetPort: api}]
---
# For ledgers, which repeat least if they stay with one node, and for Prometheus: tidewire-0.tidewire-nodes and so on, ready or not.
apiVersion: v1
kind: Service
metadata:
  name: tidewire-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidewire}
  ports: [{name: api, port: 7401, targetPort: api}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewire
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidewire}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewire
spec:
  serviceName: tidewire-nodes
  replicas: 3
  # A first catch-up can take half an hour, and the nodes need not take turns at it. Upgrades still go one by one.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tidewire}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewire}
    spec:
      # The 5 s of preStop, up to 5 s in which the node hands on what only it holds, and then time for a slow disk.
      terminationGracePeriodSeconds: 30
      # Kubernetes would otherwise set variables that begin with TIDEWIRE_, as the node's settings do.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidewire}
      containers:
        - name: tidewire
          image: tidewire:0.3.0
          envFrom: [{configMapRef: {name: tidewire}}]
          ports: [{name: api, containerPort: 7401}]
          # The API answers only once the pool has been recovered.
          startupProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 2
            failureThreshold: 300
          # Never /readyz: a node that has no peer, is catching up or is full gains nothing by a restart.
          livenessProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 3
          # From SIGTERM on the node answers `busy`, so that waits until the Service has stopped sending it clients.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          # No limit on CPU: a tenth of a core relays the peak, but catching up uses a whole one.
          resources:
            requests: {cpu: 250m, memory: 512Mi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: pool, mountPath: /var/lib/tidewire}
            - {name: token, mountPath: /run/secrets/tidewire, readOnly: true}
      volumes:
        - name: token
          secret: {secretName: tidewire}
  volumeClaimTemplates:
    - metadata:
        name: pool
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 40Gi}
