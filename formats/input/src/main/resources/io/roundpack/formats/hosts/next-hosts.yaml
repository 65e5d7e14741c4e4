# The columns of next-hosts.csv beside the canonical ones and those that the user declares.
hosts:
  plan_action: plan_action
  VI SDK Server: vcenter
  system_vm_memory_mib: system_vm_memory_mib
  # Up to 0.7.0: the cells of a host that passed only because it accepted no VMs.
  unchecked_cells: unchecked_cells
