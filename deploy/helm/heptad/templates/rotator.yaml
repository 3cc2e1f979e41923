{{- define "heptad.rotator.files" -}}
client.toml: |
  {{- include "heptad.clientConfig" . | nindent 2 }}
  jwt_file = "/etc/heptad/login/token"
rotator.toml: |
  client_config = "client.toml"
  metrics_address = ":7403"
  {{- required "rotator.extraConfig must hold the [[rotation]] tables" .Values.rotator.extraConfig | nindent 2 }}
{{- end -}}

{{- define "heptad.rotator.component" -}}
name: rotator
volumes:
  - name: login
    projected:
      sources:
        - serviceAccountToken: {audience: {{ toJson .Values.audience }}, path: token}
volumeMounts:
  - {name: login, mountPath: /etc/heptad/login, readOnly: true}
{{- end -}}

{{- if .Values.rotator.enabled }}
{{- $component := include "heptad.rotator.component" . | fromYaml | merge (dict "root" . "values" .Values.rotator) }}
{{ include "heptad.configMap" $component }}
---
{{ include "heptad.deployment" $component }}
---
{{ include "heptad.supportingObjects" $component }}
{{- end }}
