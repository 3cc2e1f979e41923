{{- define "heptad.issuer.files" -}}
issuer.toml: |
  {{- include "heptad.clusterFields" . | nindent 2 }}
  {{ include "heptad.gatewayAddress" . }}
  genesis_file = {{ toJson .Values.genesisFile }}
  data_directory = "/var/lib/heptad/issuer"
  authority_file = "/etc/heptad/keys/issuer-authority.pem"
  wrapping_key_file = "/etc/heptad/keys/issuer-wrapping-key.pem"
  enrollment_certificate_file = "/etc/heptad/keys/enrollment-certificate.pem"
  listen_address = ":7402"
  metrics_address = ":7403"
  {{- .Values.issuer.extraConfig | nindent 2 }}
  {{- with .Values.issuer.kubernetesLogin }}
  {{- if .enabled }}
  [[jwt_login]]
  issuer = {{ toJson .issuer }}
  audience = {{ toJson $.Values.audience }}
  allows_any_subject = true
  workload = {{ toJson .workload }}
  role = {{ toJson .role }}
  {{- with .jwksFile }}
  jwks_file = {{ printf "/etc/heptad/cluster/%s" . | toJson }}
  {{- end }}
  {{- if .tokenReview }}
  token_review.url = "https://kubernetes.default.svc"
  token_review.token_file = "/var/run/secrets/kubernetes.io/serviceaccount/token"
  token_review.ca_file = "/var/run/secrets/kubernetes.io/serviceaccount/ca.crt"
  {{- end }}
  {{- end }}
  {{- end }}
{{- end -}}

{{- if .Values.issuer.enabled }}
{{- $component := dict "root" . "name" "issuer" "values" .Values.issuer "ports" (dict "issuer" 7402) }}
{{- $_ := set $component "usesAPIServer" .Values.issuer.kubernetesLogin.tokenReview }}
{{ include "heptad.configMap" $component }}
---
{{ include "heptad.statefulSet" $component }}
---
{{ include "heptad.supportingObjects" $component }}
{{- if $component.usesAPIServer }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ include "heptad.name" $component }}.{{ .Release.Namespace }}
  labels: {{ include "heptad.selector" $component }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: "system:auth-delegator"}
subjects:
  - {kind: ServiceAccount, name: {{ include "heptad.name" $component }}, namespace: {{ toJson .Release.Namespace }}}
{{- end }}
{{- end }}
