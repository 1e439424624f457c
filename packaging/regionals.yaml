# Three regionals of one metro, for Kubernetes. No kubelet has run this: see docs/guide/containers.md#kubernetes.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-north-0, labels: {step: found}} # which the StatefulSet adopts
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
---
# Run this once in a cluster's life, and for its first metro only.
apiVersion: batch/v1
kind: Job
metadata: {name: found, labels: {step: found}}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: found
          image: registry.example.net/tagalong:VERSION
          args: [found, /etc/tagalong/secrets.json, --data=/var/lib/tagalong/node, --name=north-0, --metro=north, --lat=52.52, --lon=13.40,
            --peer-address=north-0.example.net:7400, --client-url=https://north-0.example.net:7480]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /var/lib/tagalong}, {name: secrets, mountPath: /etc/tagalong}]
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: data-north-0}}
        - {name: secrets, secret: {secretName: tagalong-secrets}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: north, labels: {step: run}}
spec:
  replicas: 3
  serviceName: north
  podManagementPolicy: Parallel # none is ready until most run
  updateStrategy: {type: OnDelete} # so that each restart can wait for `status --can-lose`
  selector: {matchLabels: {app: tagalong, metro: north}}
  template:
    metadata: {labels: {app: tagalong, metro: north}}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 20
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity: # each is a domain of its own
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: {app: tagalong, metro: north}}}
      containers:
        - name: node
          image: registry.example.net/tagalong:VERSION
          args: [node, --data=/var/lib/tagalong/node, --name=$(POD), --kind=regional, --metro=north, --lat=52.52, --lon=13.40,
            --seed=north-0.example.net:7400, --seed=north-1.example.net:7400, --seed=north-2.example.net:7400,
            --peer-listen=:7400, --peer-address=$(POD).example.net:7400, --client-listen=:7480, --client-url=https://$(POD).example.net:7480,
            --tls-cert=/etc/tagalong/tls.crt, --tls-key=/etc/tagalong/tls.key]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TAGALONG_JOIN_TOKEN, valueFrom: {secretKeyRef: {name: tagalong-join, key: token, optional: true}}}
          ports: [{name: peers, containerPort: 7400}, {name: clients, containerPort: 7480}]
          # There is no liveness probe: a node that waits for its peers gains nothing by a restart.
          readinessProbe: {httpGet: {path: /healthz, port: clients, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 3}
          resources: {limits: {cpu: 16, memory: 16Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /var/lib/tagalong}, {name: tls, mountPath: /etc/tagalong}, {name: shm, mountPath: /dev/shm}]
      volumes:
        - {name: tls, secret: {secretName: tagalong-tls}}
        - {name: shm, emptyDir: {medium: Memory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tagalong, labels: {step: run}}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: tagalong}}}
---
apiVersion: v1
kind: Service
metadata: {name: north-0, labels: {step: run}}
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: north-0}
  ports: [{name: peers, port: 7400}, {name: clients, port: 7480}]
---
apiVersion: v1
kind: Service
metadata: {name: north-1, labels: {step: run}}
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: north-1}
  ports: [{name: peers, port: 7400}, {name: clients, port: 7480}]
---
apiVersion: v1
kind: Service
metadata: {name: north-2, labels: {step: run}}
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: north-2}
  ports: [{name: peers, port: 7400}, {name: clients, port: 7480}]
