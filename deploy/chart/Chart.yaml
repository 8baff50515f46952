apiVersion: v2
name: troupe
description: A Troupe cluster, of the Tidewire chat or of an application of your own
type: application
version: 0.1.0
appVersion: 0.1.0
