# docs/orchestrators.md explains the chart, and docs/sizing.md the sizes.

# Built from packaging/container/Dockerfile. It is required.
image: ""
imagePullSecrets: []
# The name of a Secret with the keys `secret` and `redis-password`.
secretName: hotshard
# The name of a Secret with the key `secret`, which guards the commands that can destroy data. Only coordinators get it.
adminSecretName: hotshard-admin
# The label of a pod that names its rack, such as topology.kubernetes.io/zone.
rackLabel: ""

# Each role also takes `nodeSelector` and `tolerations`. Its `args` are further flags.
memoryServers:
  replicas: 3
  memory: 4GiB
  # A server needs 32 MiB and 1/512 of its region besides.
  resources: {requests: {cpu: 1, memory: 4352Mi}}
  # A server stops as soon as it is drained. If this is too short for that, repair does the rest.
  gracePeriodSeconds: 3600
  # Refuses an update or a rollback that would remove servers unsafely. Installing it takes rights over the whole cluster.
  guardReplicas: true
  args: []

coordinators:
  # 1, 3 or 5. It cannot be changed later, and neither can --shards or --segment-size.
  replicas: 3
  storage: 2Gi
  storageClassName: ""
  resources: {requests: {cpu: 1, memory: 1Gi}}
  gracePeriodSeconds: 30
  args: []

# They steward the shards, and serve Redis clients. Bidders that embed the library join them with `no_shards`.
nodes:
  replicas: 3
  memory: 1GiB
  resources: {requests: {cpu: 1, memory: 2Gi}}
  gracePeriodSeconds: 120
  args: []

# With no prefix, there are none.
ledgers:
  prefixes: []
  replicas: 2
  storage: 100Gi
  storageClassName: ""
  resources: {requests: {cpu: 1, memory: 2Gi}}
  gracePeriodSeconds: 30
  args: []
