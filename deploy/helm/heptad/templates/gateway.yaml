{{- define "heptad.gateway.files" -}}
gateway.toml: |
  {{- include "heptad.clusterFields" . | nindent 2 }}
  credential_file = "/etc/heptad/keys/credential.pem"
  listen_address = ":7407"
  metrics_address = ":7403"
  {{- .Values.gateway.extraConfig | nindent 2 }}
{{- end -}}

{{- if .Values.gateway.enabled }}
{{- $component := dict "root" . "name" "gateway" "values" .Values.gateway "ports" (dict "gateway" 7407) }}
{{ include "heptad.configMap" $component }}
---
{{ include "heptad.statefulSet" $component }}
---
{{ include "heptad.supportingObjects" $component }}
{{- end }}
