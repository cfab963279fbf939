# The pool's memory servers. docs/orchestrators.md says how to update them and how to go back.
apiVersion: v1
kind: Service
metadata:
  name: hotshard-memory
spec:
  clusterIP: None
  # No server is ready during a repair, and all must be found then.
  publishNotReadyAddresses: true
  selector: {app: hotshard-memory}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: hotshard-memory
spec:
  replicas: 12
  serviceName: hotshard-memory
  # No server is ready until the cluster has formed, so they cannot start in turn.
  podManagementPolicy: Parallel
  # Never RollingUpdate. If the template changes during such an update, as in a rollback, the controller stops
  # a second server while the first one's data has a single copy. `roll` replaces the pods instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: hotshard-memory}
  template:
    metadata:
      labels: {app: hotshard-memory}
    spec:
      # A server stops as soon as it is drained. If this is too short for that, repair does the rest.
      terminationGracePeriodSeconds: 3600
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: hotshard-memory}
      containers:
        - name: memory-server
          # An image of your own, with bin/hotshard on its PATH.
          image: hotshard:0.6.0
          command: [hotshard, memory-server, --memory=512GiB, "--metrics=0.0.0.0:7201", --secret-file=/etc/hotshard/secret]
          resources:
            requests: {cpu: 1, memory: 516Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 7201}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          volumeMounts:
            - {name: secret, mountPath: /etc/hotshard, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: hotshard}
---
# A server is ready only while the pool could lose one. So this lets `roll` and `kubectl drain` stop a server only when that is safe.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hotshard-memory
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app: hotshard-memory}
