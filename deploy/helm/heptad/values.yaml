# docs/operations/kubernetes.md shows how to create the ConfigMap and the Secrets that this file names.

# Your name in the member list.
company: org1

# `make image` builds it. Push it to your own registry.
image:
  repository: heptad
  tag: latest
  pullPolicy: IfNotPresent
  pullSecrets: []

# Holds genesis.bin, genesis.bin.signatures, trust.toml and kubernetes-keys.json.
clusterConfigMap: heptad-cluster
# A restored cluster's record can exceed the 1 MiB of a ConfigMap. Import it into the volumes then.
genesisFile: /etc/heptad/cluster/genesis.bin
clusterDomain: cluster.local

# The audience of the service account tokens with which pods log in.
audience: heptad

# Your issuers and gateways outside this release, such as those of another site, as HOST:PORT.
# The replica reports to every issuer, so each address must lead to exactly one.
externalIssuerAddresses: []
externalGatewayAddresses: []

# Client addresses that override those of the member list, by company.
dialAddresses: {}

# Each component also takes these, and replaces the value here with its own.
podDefaults:
  logLevel: info
  resources:
    requests: {cpu: 100m, memory: 256Mi}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: "7403"
  labels: {}
  serviceAccountAnnotations: {}
  nodeSelector: {kubernetes.io/os: linux}
  tolerations: []
  affinity: {}
  priorityClassName: ""
  env: []
  extraVolumes: []
  extraVolumeMounts: []

replica:
  enabled: true
  # Runs the pod without the server, for `heptad volume import` and `export`.
  maintenance: false
  # Holds enrollment.pem.
  keySecret: heptad-replica-keys
  storage: {size: 100Gi, className: ""}
  # The other companies must reach this Service at your addresses in the member list.
  service:
    annotations: {}
    spec: {type: ClusterIP}
  # 0 makes a drain wait for an operator, who first runs `heptad member safe-to-stop`.
  maxUnavailable: 0
  resources:
    requests: {cpu: "2", memory: 4Gi}
  # TOML that is appended to replica.toml. The other components have this value too.
  extraConfig: ""

issuer:
  enabled: true
  count: 2
  maintenance: false
  # Holds issuer-authority.pem, issuer-wrapping-key.pem and enrollment-certificate.pem.
  keySecret: heptad-issuer-keys
  storage: {size: 1Gi, className: ""}
  service:
    annotations: {}
    spec: {type: ClusterIP}
  maxUnavailable: 1
  # The login rule for the service accounts of this Kubernetes cluster.
  kubernetesLogin:
    enabled: true
    # From `kubectl get --raw /.well-known/openid-configuration`.
    issuer: https://kubernetes.default.svc.cluster.local
    # A key of clusterConfigMap. Leave it empty if the issuer above offers public OIDC discovery.
    jwksFile: kubernetes-keys.json
    # Give each Kubernetes cluster a prefix of its own.
    workload: k8s/{/kubernetes.io/namespace}/{/kubernetes.io/serviceaccount/name}
    # Vault's clients must name a role.
    role: kubernetes
    # Refuses the tokens of deleted pods, but no pod can log in while the API server is down.
    tokenReview: false
  extraConfig: ""

gateway:
  enabled: true
  count: 2
  # Holds credential.pem.
  keySecret: heptad-gateway-keys
  service:
    annotations: {}
    spec: {type: ClusterIP}
  maxUnavailable: 1
  extraConfig: ""

agent:
  enabled: true
  count: 2
  # Holds token-keys.
  keySecret: heptad-agent-keys
  # Holds tls.crt and tls.key for the Service's name.
  tlsSecret: heptad-agent-tls
  service:
    annotations: {}
    spec: {type: ClusterIP}
  maxUnavailable: 1
  # Such as ["--mount", "secret=org1/default"].
  extraArguments: []
  extraConfig: ""

rotator:
  enabled: false
  count: 2
  maxUnavailable: 1
  # The [[rotation]] tables.
  extraConfig: ""

csiProvider:
  enabled: true
  # The driver's linux.providersDir.
  providersDirectory: /var/run/secrets-store-csi-providers
  resources:
    requests: {cpu: 20m, memory: 64Mi}
  tolerations: [{operator: Exists}]
  extraConfig: ""
