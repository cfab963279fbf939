apiVersion: v2
name: hotshard
description: A linearizable key-value store on disaggregated memory
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">= 1.30.0-0"
