# The standard columns and sheets of RVTools 3 and 4. Annotations and custom attributes are the user's, so they are not declared here.
#
# Some exports have field names for headers. Each header below also matches after the name of its sheet, as in vInfoPowerstate. The entries
# that start with a sheet's name are the field names that differ from that.

vms:
  VM: name
  vInfoVMName: name
  VM ID: id
  vInfoObjectID: id
  Host: current_host
  Cluster: cluster
  Datacenter: datacenter
  VI SDK Server: vcenter
  CPUs: [{field: cpu, unit: cores}, configured_vcpus]
  Memory: [{field: memory, unit: MiB}, configured_memory_mib]
  # The header ends in MB or MiB. Both mean MiB.
  Provisioned: {field: disk, unit: MiB}
  Powerstate: [{field: state, values: {poweredOn: running, poweredOff: stopped, suspended: stopped}}, vsphere_power_state]
  Template: [&stopped {field: state, values: {true: stopped, false: ignore}}, vsphere_template]
  SRM Placeholder: *stopped
  Connection state:
    field: state
    values:
      connected: running
      disconnected: disconnected
      notResponding: disconnected
      not responding: disconnected
      not_responding: disconnected
      orphaned: stopped
      inaccessible: pinned
      invalid: pinned
  Resource pool: resource_pool
  Cluster rule(s): rule_kinds
  vInfoClusterRule: rule_kinds
  Cluster rule name(s): rule_names
  vInfoClusterRuleName: rule_names
  FT State: &ft_state
    field: fault_tolerant
    values: {notConfigured: false, disabled: true, enabled: true, needSecondary: true, starting: true, running: true}
  vInfoFaultToleranceState: *ft_state
  FT Role: &ft_role {field: fault_tolerant, values: {-1: false, 0: false, 1: true, 2: true, 3: true, primary: true, secondary: true}}
  vInfoFTInfoRole: *ft_role
  min Required EVC Mode Key: evc_mode
  HW version: hardware_version
  vInfoVersion: hardware_version
  # Version 3 writes the index of the level.
  Latency Sensitivity:
    field: dedicated_cores
    values: {low: false, normal: false, medium: false, high: true, custom: true, 0: false, 1: false, 2: false, 3: true, 4: true}
  Fixed Passthru HotPlug: pinned
  vInfoFixedPassthruHotPlugEnabled: pinned
  Path: datastore_path
  Log directory: datastore_path
  Snapshot directory: datastore_path
  Suspend directory: datastore_path
  Config status: ignore
  DNS Name: ignore
  Guest state: ignore
  Heartbeat: ignore
  Consolidation Needed: ignore
  PowerOn: ignore
  Suspended To Memory: ignore
  Suspend time: ignore
  Suspend Interval: ignore
  Creation date: ignore
  Change Version: ignore
  Overall Cpu Readiness: ignore
  Active Memory: ignore
  NICs: ignore
  Disks: ignore
  Total disk capacity: ignore
  Op Notification Timeout: ignore
  EnableUUID: ignore
  CBT: ignore
  Primary IP Address: ignore
  'Network #1': ignore
  'Network #2': ignore
  'Network #3': ignore
  'Network #4': ignore
  'Network #5': ignore
  'Network #6': ignore
  'Network #7': ignore
  'Network #8': ignore
  Num Monitors: ignore
  Video Ram: ignore
  Folder ID: ignore
  Folder: ignore
  vApp: ignore
  DAS protection: ignore
  FT Latency: ignore
  FT Bandwidth: ignore
  FT Sec. Latency: ignore
  Vm Failover In Progress: ignore
  In Use: ignore
  Unshared: ignore
  HA Restart Priority: ignore
  HA Isolation Response: ignore
  HA VM Monitoring: ignore
  Boot Required: ignore
  Boot delay: ignore
  Boot retry delay: ignore
  Boot retry enabled: ignore
  Boot BIOS setup: ignore
  Reboot PowerOff: ignore
  EFI Secure boot: ignore
  Firmware: ignore
  HW upgrade status: ignore
  HW upgrade policy: ignore
  HW target: ignore
  OS: ignore
  OS according to the configuration file: ignore
  OS according to the VMware Tools: ignore
  Customization Info: ignore
  Guest Detailed Data: ignore
  SMBIOS UUID: ignore
  UUID: ignore
  VM UUID: ignore
  VI SDK Server type: ignore
  VI SDK API Version: ignore
  VI SDK UUID: ignore
  vInfoGuestHostName: ignore
  vInfoBootTime: ignore
  vInfoCreateDate: ignore
  vInfoNumVirtualDisks: ignore
  vInfoTotalDiskCapacityMiB: ignore
  vInfoNetwork1: ignore
  vInfoNetwork2: ignore
  vInfoNetwork3: ignore
  vInfoNetwork4: ignore
  vInfoNetwork5: ignore
  vInfoNetwork6: ignore
  vInfoNetwork7: ignore
  vInfoNetwork8: ignore
  vInfoNumDisplays: ignore
  vInfoVideoRamKiB: ignore
  vInfoVideoRamKB: ignore
  vInfoFTLatencyStatus: ignore
  vInfoFTLogBandwidth: ignore
  vInfoFTSecondaryLatency: ignore
  vInfoVMmonitoring: ignore
  vInfoInstallBootRequired: ignore
  vInfoBootBios: ignore
  vInfoOSTools: ignore
  vInfoVISDKAPI: ignore
  vInfoInstanceUUID: ignore

hosts:
  Host: name
  vHostName: name
  Cluster: cluster
  Datacenter: datacenter
  VI SDK Server: vcenter
  in Maintenance Mode: maintenance
  in Quarantine Mode: maintenance
  '# Cores': &cores {field: cpu, unit: cores}
  vHostNumCpuCores: *cores
  '# Memory': &memory {field: memory, unit: MiB}
  vHostMemorySize: *memory
  # Version 3 counts stopped VMs too.
  '# VMs': vm_count
  vHostVMs: vm_count
  '# VMs total': total_vm_count
  vHostVMsTotal: total_vm_count
  vRAM: used_memory_mib
  CPU Model: cpu_model
  Speed: cpu_speed_mhz
  vHostCpuMhz: cpu_speed_mhz
  Current EVC: &evc_mode {field: evc_mode, values: {disabled: '', none: ''}}
  vHostCurrentEVCModeKey: *evc_mode
  Max EVC: *evc_mode
  vHostMaxEVCModeKey: *evc_mode
  ESX Version: esx_version
  vHostFullName: esx_version
  VMotion support: vmotion
  vHostVmotionSupported: vmotion
  vSAN Fault Domain Name: vsan_fault_domain
  Config status: ignore
  Compliance Check State: ignore
  HT Available: ignore
  HT Active: ignore
  '# CPU': ignore
  Cores per CPU: ignore
  CPU usage %: ignore
  Memory Tiering Type: ignore
  Memory usage %: ignore
  Console: ignore
  '# NICs': ignore
  '# HBAs': ignore
  VMs per Core: ignore
  '# vCPUs': ignore
  vCPUs per Core: ignore
  VM Used memory: ignore
  VM Memory Swapped: ignore
  VM Memory Ballooned: ignore
  Storage VMotion support: ignore
  Assigned License(s): ignore
  ATS Heartbeat: ignore
  ATS Locking: ignore
  Current CPU power man. policy: ignore
  Supported CPU power man.: ignore
  Host Power Policy: ignore
  Boot time: ignore
  DNS Servers: ignore
  DHCP: ignore
  Domain: ignore
  Domain List: ignore
  DNS Search Order: ignore
  NTP Server(s): ignore
  NTPD running: ignore
  Time Zone: ignore
  Time Zone Name: ignore
  GMT Offset: ignore
  Vendor: ignore
  Model: ignore
  Serial number: ignore
  Service tag: ignore
  OEM specific string: ignore
  BIOS Vendor: ignore
  BIOS Version: ignore
  BIOS Date: ignore
  Certificate Issuer: ignore
  Certificate Start Date: ignore
  Certificate Expiry Date: ignore
  Certificate Status: ignore
  Certificate Subject: ignore
  Object ID: ignore
  UUID: ignore
  VI SDK UUID: ignore
  vHostNumCpu: ignore
  vHostOverallCpuUsage: ignore
  vHostOverallMemoryUsage: ignore
  vHostServiceConsoleReserved: ignore
  vHostNumNics: ignore
  vHostNumHBAs: ignore
  vHostvCPUs: ignore
  vHostVMSwappedMemory: ignore
  vHostVMBalloonedMemory: ignore
  vHostStorageVmotionSupported: ignore
  vHostAssignedLicenses: ignore
  vHostCurrentPolicy: ignore
  vHostHardwareSupport: ignore
  vHostHostPowerPolicyShortname: ignore
  vHostDomainName: ignore
  vHostSearchDomains: ignore
  vHostNTPServers: ignore
  vHostNTPD: ignore
  vHostTZDescription: ignore
  vHostTZName: ignore
  vHostTZOffset: ignore
  vHostInstanceUUID: ignore

sheets:
  vCPU:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Reservation: cpu_reservation_mhz
  vMemory:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Reservation: memory_reservation_mib
    Memory Reservation Locked To Max: memory_locked
    vMemoryReservationLockedToMax: memory_locked
  vDisk:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Path: datastore_path
    # The export does not show which hosts see a raw device.
    Raw: pinned
    # Version 3 writes the index of the mode.
    Shared Bus: &shared_bus
      field: pinned
      values: {noSharing: false, virtualSharing: true, physicalSharing: true, 0: false, 1: true, 2: true}
    vDiskControllerSharedBus: *shared_bus
  vNetwork:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Adapter: adapter
    Direct Path IO: direct_path
    Network: network
    vNetworkName: network
    Switch: switch
  vCD:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Connected: drive_connected
    Device Type: drive_backing
    vCDSummary: drive_backing
  vFloppy:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Connected: drive_connected
    Device Type: drive_backing
    vFloppySummary: drive_backing
  vUSB:
    VM: name
    VMName: name
    VM ID: id
    ObjectID: id
    VI SDK Server: vcenter
    Connected: pinned
  vCluster:
    Name: name
    VI SDK Server: vcenter
    HA enabled: ha_enabled
    vClusterEnabled: ha_enabled
    AdmissionControlEnabled: admission_control
    Failover Level: failover_level
  vDatastore:
    Name: datastore
    Hosts: hosts
  vPort:
    Port Group: network
    vPortName: network
    Host: hosts
    vPortHostName: hosts
  dvSwitch:
    Switch: switch
    dvSwitchName: switch
    Host members: hosts

ignored_sheets:
  [vPartition, vSnapshot, vTools, vSource, vRP, vHBA, vNIC, vSwitch, dvPort, vSC_VMK, vSC+VMK, vMultiPath, vLicense, vFileInfo,
   vHealth, vMetaData]

resources:
  reserved_cpu: runtime
  reserved_memory: runtime
  weighted_vcpus: runtime
