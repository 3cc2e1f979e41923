apiVersion: v2
name: heptad
description: One company's replica, issuers, gateways, agents, rotators and CSI provider of a Heptad cluster
version: 0.4.0
kubeVersion: ">= 1.30.0-0"
