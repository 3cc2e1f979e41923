{{- define "heptad.agent.files" -}}
agent.toml: |
  {{- include "heptad.clientConfig" . | nindent 2 }}
  {{- .Values.agent.extraConfig | nindent 2 }}
{{- end -}}

{{- define "heptad.agent.component" -}}
name: agent
ports: {https: 8200}
arguments:
  - --listen=:8200
  - --metrics-address=:7403
  - --allow-remote
  - --tls-cert=/etc/heptad/tls/tls.crt
  - --tls-key=/etc/heptad/tls/tls.key
  - --token-key-file=/etc/heptad/keys/token-keys
  {{- range .Values.agent.extraArguments }}
  - {{ toJson . }}
  {{- end }}
volumes:
  - name: tls
    secret: {secretName: {{ toJson .Values.agent.tlsSecret }}, defaultMode: 288} # 0440
volumeMounts:
  - {name: tls, mountPath: /etc/heptad/tls, readOnly: true}
{{- end -}}

{{- if .Values.agent.enabled }}
{{- $component := include "heptad.agent.component" . | fromYaml | merge (dict "root" . "values" .Values.agent) }}
{{ include "heptad.configMap" $component }}
---
{{ include "heptad.deployment" $component }}
---
{{ include "heptad.supportingObjects" $component }}
{{- end }}
