{{- define "heptad.replica.files" -}}
replica.toml: |
  company = {{ toJson .Values.company }}
  genesis_file = {{ toJson .Values.genesisFile }}
  trust_file = "/var/lib/heptad/trust.toml"
  data_directory = "/var/lib/heptad/replica"
  enrollment_credential_file = "/etc/heptad/keys/enrollment.pem"
  client_listen_address = ":7400"
  peer_listen_address = ":7401"
  metrics_address = ":7403"
  {{ include "heptad.issuerAddress" (dict "root" . "listsEachPod" true) }}
  {{- .Values.replica.extraConfig | nindent 2 }}
{{- end -}}

{{- if .Values.replica.enabled }}
{{- $component := dict "root" . "name" "replica" "values" .Values.replica "ports" (dict "client" 7400 "peer" 7401) }}
{{ include "heptad.configMap" $component }}
---
{{ include "heptad.statefulSet" $component }}
---
{{ include "heptad.supportingObjects" $component }}
{{- end }}
