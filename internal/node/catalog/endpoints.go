package catalog

import "tagalong/internal/outbound"

func (k *Catalog) addEndpoints(e entry) {
	if e.Name == settingNames+outbound.Setting {
		k.endpoints = outbound.ReadTable(e.Value)
	}
}

// Endpoints gives those to which functions may send requests.
func (k *Catalog) Endpoints() outbound.Table { return k.endpoints }

// EndpointsVersion rises with each change of them. To a failed request it is what its function's version is to a message.
func (k *Catalog) EndpointsVersion() uint64 { return k.versions[settingNames+outbound.Setting] }
