# Six spread evenly over three zones. Fewer than three take no writes.
replicas: 6

# The pods must spread evenly over so many zones at least, and none starts without knowing its own. With 1 they run
# anywhere, and the loss of a zone may then take every copy of a write.
zones: 3

# Built with the release's Dockerfile, or FROM that image. None is published, so this must be set.
image: ""
imagePullSecrets: []

# What a node runs. Its settings are in the file that TROUPE_CONFIG names, and in the environment.
command:
  - tidewire
  - serve
  - $(TROUPE_CONFIG)
  - --listen=0.0.0.0:8080
  - --secret=/etc/troupe/secrets/tidewire.secret
  - --api=0.0.0.0:8181
  - --api-key=/etc/troupe/secrets/tidewire.api-key

# Where that serves its clients, and says whether it is ready for them.
port: 8080
readyPath: /ready

# A second port of the Service, for your own servers; 0 for none.
apiPort: 8181

# More settings of the nodes, such as retention-s: 120.
settings: {}
env: []
javaOptions: -XX:InitialRAMPercentage=60 -XX:MaxRAMPercentage=60 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+ExitOnOutOfMemoryError -XX:+UseCompactObjectHeaders

# Set no limit on the CPU: a node that is throttled for 2 s loses its names.
resources:
  requests: {cpu: 2, memory: 4Gi}
  limits: {memory: 4Gi}

storage:
  size: 20Gi
  className: ""

# A Secret with ca.crt, tls.crt, tls.key, admin.token, metrics.token and, for the chat, tidewire.secret and tidewire.api-key.
# If this is empty the chart makes one. A tool that only renders the chart, as Argo CD does, would make it anew each time.
existingSecret: ""

# Whether an install has a Job found the cluster. An upgrade never does. Under a tool that only renders the chart,
# turn it off after the first deploy.
found: true

# Before a pod stops, it waits so long at most for 'troupe status' to exit with 0. Allow for a node to fetch all that it
# has missed. Set it to 0 for a deploy that is to cure a problem.
waitForStatusSeconds: 1800

# Lets several nodes run on one machine, for a trial on a small cluster. It is off because one disk could then
# hold all three copies of a write (journal/deploying.md).
shareMachines: false

podAnnotations: {}
nodeSelector: {}
tolerations: []
